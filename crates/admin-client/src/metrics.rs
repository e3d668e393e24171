//! Reads the Prometheus text format, as far as a node writes it: there are no timestamps.

/// One node's answer to `GET /metrics`.
#[derive(Default)]
pub struct Metrics(String);

/// One line of [`Metrics`].
pub struct Sample<'a> {
    pub name: &'a str,
    /// As written between the braces, such as `traffic="gossip",dc="east"`. Empty if there are none.
    pub labels: &'a str,
    pub value: f64,
}

impl From<String> for Metrics {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl Metrics {
    pub fn samples(&self) -> impl Iterator<Item = Sample<'_>> {
        self.0
            .lines()
            .filter(|line| !line.starts_with('#'))
            .filter_map(|line| {
                let (series, value) = line.rsplit_once(' ')?;
                let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
                Some(Sample {
                    name,
                    labels: labels.strip_suffix('}')?,
                    value: value.parse().ok()?,
                })
            })
    }

    /// The sum of one metric's samples whose labels contain each of `labels`, such as `traffic="gossip"`.
    /// It is `None` if no sample matches, so that a misspelt name cannot pass for a count of zero.
    pub fn sum(&self, name: &str, labels: &[&str]) -> Option<f64> {
        self.samples()
            .filter(|sample| {
                sample.name == name && labels.iter().all(|label| sample.labels.contains(label))
            })
            .map(|sample| sample.value)
            .reduce(|sum, value| sum + value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_adds_only_the_samples_with_that_exact_name_and_those_labels() {
        let page = r#"# HELP sent Bytes sent, over 2
sent{traffic="gossip",dc="east"} 1
sent{traffic="gossip",dc="far west"} 2.5
sent{traffic="request",dc="east"} 40
sent_packets 100
"#;
        let metrics = Metrics::from(page.to_owned());
        assert_eq!(metrics.samples().count(), 4);
        assert_eq!(metrics.sum("sent", &[]), Some(43.5));
        assert_eq!(metrics.sum("sent", &[r#"traffic="gossip""#]), Some(3.5));
        assert_eq!(metrics.sum("sent", &["gossip", "east"]), Some(1.0));
        assert_eq!(metrics.sum("sent_packets", &[]), Some(100.0));
        assert_eq!(metrics.sum("sent", &["hedge"]), None);
        assert_eq!(metrics.sum("received", &[]), None);
    }
}
