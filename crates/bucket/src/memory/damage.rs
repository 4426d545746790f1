//! Lost, misdirected and stale writes in a [`MemoryStore`](super::MemoryStore).

use bytes::Bytes;
use pagestore_platform::WriteFault;
use rand::seq::IteratorRandom;

use super::StoreState;

impl StoreState {
    /// Turns the write that has just replaced `previous` at `key` into a faulty one. The other
    /// target is an intact object of the same kind. If `fault` needs one and none exists, the write
    /// stays as it is.
    pub fn apply_write_fault(&mut self, fault: WriteFault, key: &str, previous: Option<Bytes>) {
        let Some(content) = self.objects.get(key).map(|object| object.content.clone()) else {
            return;
        };
        let sibling = (self.objects.scan_prefix("", None))
            .filter(|(other_key, object)| is_same_kind(key, other_key) && object.content != content)
            .filter(|(other_key, _)| !self.damaged_keys.contains(*other_key))
            .choose(&mut self.random)
            .map(|(other_key, object)| (other_key.clone(), object.content.clone()));
        match (fault, sibling) {
            (WriteFault::Lost, _) => self.damage_object(key, previous),
            (WriteFault::Misdirected, Some((other_key, _))) => {
                self.damage_object(key, previous);
                self.damage_object(&other_key, Some(content));
            }
            (WriteFault::Stale, Some((_, stale_content))) => {
                self.damage_object(key, Some(stale_content));
            }
            (_, None) => {}
        }
    }

    fn damage_object(&mut self, key: &str, content: Option<Bytes>) {
        match content {
            Some(content) => drop(self.objects.insert(key, content)),
            None => self.objects.remove(key),
        }
        self.damaged_keys.insert(key.to_owned());
    }
}

/// Returns whether the keys differ only in ids and numbers.
fn is_same_kind(key: &str, other_key: &str) -> bool {
    let [pattern, other_pattern] =
        [key, other_key].map(|key| key.bytes().filter(|byte| !byte.is_ascii_hexdigit()));
    pattern.eq(other_pattern)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Interception, MemoryStore, RequestFilter};

    #[tokio::test]
    async fn faulty_write_reports_success() {
        for (fault, expected) in [
            (WriteFault::Lost, [Some("earlier"), None]),
            (WriteFault::Misdirected, [Some("new"), None]),
            (WriteFault::Stale, [Some("earlier"), Some("earlier")]),
        ] {
            let store = MemoryStore::new();
            store.set_object("1.layer", "earlier");
            store.set_object("1.segment", "another kind");
            let interception = Interception::CorruptWrite(fault);
            let _handle = store.intercept_requests(RequestFilter::default(), interception);
            store.connect().put("2.layer", "new").await.unwrap();
            let contents = ["1.layer", "2.layer"].map(|key| store.get_object(key));
            assert_eq!(contents, expected.map(|content| content.map(Bytes::from)), "{fault:?}");
        }
    }
}
