//! The object keys of a log.

use pagestore_bucket::LOG_PREFIX;
use pagestore_types::{DatabaseId, Generation, LogId, Lsn};

pub(crate) fn get_log_prefix(log_id: LogId) -> String {
    format!("{LOG_PREFIX}{log_id}/")
}

pub(crate) fn get_refusal_prefix(log_id: LogId) -> String {
    format!("{LOG_PREFIX}{log_id}/refusal-")
}

pub(crate) fn format_refusal_key(
    log_id: LogId,
    (database_id, generation): (DatabaseId, Generation),
    lsn: Lsn,
) -> String {
    format!("{}{database_id}-{generation}-{lsn}", get_refusal_prefix(log_id))
}

pub(crate) fn parse_refusal_key(key: &str) -> Option<((DatabaseId, Generation), Lsn)> {
    let mut fields = key.rsplit_once("/refusal-")?.1.splitn(3, '-');
    let stream = (fields.next()?.parse().ok()?, Generation(fields.next()?.parse().ok()?));
    Some((stream, Lsn(fields.next()?.parse().ok()?)))
}

/// The name of any other object within a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ObjectName {
    Header,
    /// A segment or a seal, by position.
    Segment(u64),
    /// The same bytes as the segment at this position.
    SegmentCopy(u64),
    /// By a counter of the owner.
    Pack(u64),
    /// By the version of the header that lists it.
    Checkpoint(u64),
    /// Proves that every segment below this position has been durable.
    Watermark(u64),
}

impl ObjectName {
    pub fn get_key(self, log_id: LogId) -> String {
        let (number, extension) = match self {
            Self::Header => return format!("{LOG_PREFIX}{log_id}/header"),
            Self::Segment(position) => (position, "segment"),
            Self::SegmentCopy(position) => (position, "copy"),
            Self::Pack(sequence) => (sequence, "pack"),
            Self::Checkpoint(version) => (version, "checkpoint"),
            Self::Watermark(position) => (position, "watermark"),
        };
        format!("{LOG_PREFIX}{log_id}/{number:012}.{extension}")
    }

    pub fn parse(key: &str) -> Option<Self> {
        let file_name = key.rsplit('/').next()?;
        let Some((number, extension)) = file_name.split_once('.') else {
            return (file_name == "header").then_some(Self::Header);
        };
        let number = number.parse().ok()?;
        match extension {
            "segment" => Some(Self::Segment(number)),
            "copy" => Some(Self::SegmentCopy(number)),
            "pack" => Some(Self::Pack(number)),
            "checkpoint" => Some(Self::Checkpoint(number)),
            "watermark" => Some(Self::Watermark(number)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{ObjectName::*, *};

    #[test]
    fn names_round_trip() {
        for name in
            [Header, Segment(0), SegmentCopy(1), Pack(7), Checkpoint(u64::MAX), Watermark(3)]
        {
            assert_eq!(ObjectName::parse(&name.get_key(LogId(1))), Some(name));
        }
        assert_eq!(Segment(5).get_key(LogId(1)), "logs/0000000000000001/000000000005.segment");
        assert_eq!(ObjectName::parse("logs/0000000000000001/5.other"), None);
    }
}
