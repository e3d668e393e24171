//! A million operations on one hot cart. Anything quadratic would never finish.

use cartwheel_checker::*;

#[test]
fn one_lost_add_is_found_among_a_million_operations() {
    const ROUNDS: u64 = 333_334;
    let mut history = History::default();
    let mut push = |request, outcome| {
        let id = history.operations.len() as u64;
        let (coordinator, key) = (String::new(), Key::Cart("hot".into()));
        history.operations.push(Operation {
            id,
            coordinator,
            key,
            start: id,
            end: id + 1,
            request,
            outcome,
            reported: None,
            got_nil: false,
        });
        id
    };
    let write = |context, changes| {
        Request::Write(Write {
            w: 2,
            context,
            changes,
            ..Write::default()
        })
    };
    for round in 1..=ROUNDS {
        let item = format!("u{round}");
        let adds = vec![Change::Add("mug".into(), 2), Change::Add(item.clone(), 1)];
        push(write(None, adds), Outcome::Saved { degraded: false });
        let mugs = if round == ROUNDS { round } else { round + 1 };
        let contents = vec![("mug".into(), mugs), (item.clone(), 1)];
        let read = push(
            Request::Read(Read {
                r: 2,
                ..Read::default()
            }),
            Outcome::Shown {
                contents,
                listing: None,
                degraded: false,
                more: false,
            },
        );
        let edits = vec![Change::Set("mug".into(), round), Change::Remove(item)];
        push(write(Some(read), edits), Outcome::Saved { degraded: false });
    }
    let verdict = check(&history);
    let found: Vec<_> = verdict
        .anomalies
        .iter()
        .map(|anomaly| anomaly.operation)
        .collect();
    assert_eq!(found, [Some(3 * ROUNDS - 2)], "{verdict}");
}
