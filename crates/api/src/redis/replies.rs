//! Reading back replies that this node has written itself.

/// The start of a reply.
pub enum Head<'a> {
    /// With its marker.
    Line(u8, &'a [u8]),
    Bulk(&'a [u8]),
    Nil,
    /// So many replies follow.
    Parts(usize),
}

pub fn take_head<'a>(bytes: &mut &'a [u8]) -> Head<'a> {
    let end = bytes.iter().position(|it| *it == b'\r');
    let end = end.expect("a reply has a line");
    let (marker, line, rest) = (bytes[0], &bytes[1..end], &bytes[end + 2..]);
    *bytes = rest;
    let count = str::from_utf8(line).ok().and_then(|it| it.parse().ok());
    match (marker, count) {
        (b'$' | b'=', Some(length)) => {
            *bytes = &rest[length + 2..];
            Head::Bulk(&rest[..length])
        }
        (b'*' | b'~', Some(count)) => Head::Parts(count),
        (b'%', Some(pairs)) => Head::Parts(2 * pairs),
        (b'$' | b'*' | b'_', _) => Head::Nil,
        _ => Head::Line(marker, line),
    }
}

/// One whole reply.
pub fn take<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let (all, mut left) = (*bytes, 1);
    while left > 0 {
        left -= 1;
        if let Head::Parts(count) = take_head(bytes) {
            left += count;
        }
    }
    &all[..all.len() - bytes.len()]
}
