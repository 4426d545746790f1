//! Keys of other programs, which the S3 library cannot address.

use crate::proxy_errors::connect_to_mock;

#[tokio::test]
async fn a_listing_omits_keys_that_are_no_valid_paths() {
    // The first page has no other key and no continuation token.
    const PAGES: &[&str] = &[
        "<ListBucketResult><IsTruncated>true</IsTruncated>\
         <Contents><Key>a/../b</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>\
         <Contents><Key>a//b</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>\
         </ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated>\
         <Contents><Key>a/b&#x9;</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>\
         <CommonPrefixes><Prefix>a//</Prefix></CommonPrefixes>\
         <Contents><Key>a/c</Key><Size>2</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>\
         <CommonPrefixes><Prefix>a/d/</Prefix></CommonPrefixes>\
         </ListBucketResult>",
    ];
    let objects = connect_to_mock("200 OK", PAGES).await.list("a/").await.unwrap();
    assert_eq!(Vec::from_iter(objects.iter().map(|it| (&*it.key, it.byte_count))), [("a/c", 2)]);
    let names = connect_to_mock("200 OK", PAGES).await.list_directories("a/").await.unwrap();
    assert_eq!(names, ["d"]);
}
