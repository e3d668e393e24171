//! A large cart's row without its labels, and its context without most of its fields.

use cartwheel_causal::{Actor, Allocation, Change, Context, Plan, Row, Span, Timestamp};

fn add(field: &str) -> Change {
    Change::Add { field: field.as_bytes().into(), quantity: 2 }
}

fn set(field: &str, number: i64) -> Change {
    Change::assigning_number(field.as_bytes().into(), number)
}

fn remove(field: &str) -> Change {
    Change::Remove { field: field.as_bytes().into() }
}

fn actor(number: u64) -> Actor {
    Actor::from_random(number << 40)
}

fn allocate(row: &Row, actor: Actor, plan: &Plan) -> Allocation {
    let needs = Vec::from_iter(plan.needs());
    Allocation { spans: row.next_dots(actor, &Vec::from_iter(&needs)).unwrap(), timestamp: Timestamp(1) }
}

/// The delta of a write whose author has read `row`.
fn write(row: &Row, actor: Actor, changes: &[Change]) -> Row {
    let plan = Plan::of(changes.iter().cloned());
    plan.delta(Some(&Context::of(row)), &allocate(row, actor, &plan))
}

/// A cart's deltas, with attached and detached dots at every stage.
fn history() -> Vec<Row> {
    let long = "a name so long that a context has only its hash";
    let (mut row, mut deltas) = (Row::default(), Vec::new());
    for (actor, changes) in [
        (actor(1), vec![add("mug"), add("")]),
        (actor(1).detached(), vec![add("ink"), add("mug"), add("pen"), add(long)]),
        (actor(2).detached(), vec![set("pen", 5), remove("ink")]),
        (actor(1), vec![set("mug", 3)]),
    ] {
        deltas.push(write(&row, actor, &changes));
        row = row.merge(&deltas[deltas.len() - 1]);
    }
    deltas
}

#[test]
fn stripped_deltas_merge_into_the_stripped_row_and_its_labels_make_it_whole_again() {
    let deltas = history();
    for subset in 0..1 << deltas.len() {
        let chosen = || {
            deltas.iter().enumerate().filter(|(place, _)| subset >> place & 1 == 1).map(|(_, delta)| delta)
        };
        let whole = chosen().fold(Row::default(), |row, delta| row.merge(delta));
        let stripped = chosen().rev().fold(Row::default(), |row, delta| row.merge(&delta.stripped()));
        assert_eq!(stripped, whole.stripped());
        // Labels that the row has outlived, or has yet to see, change nothing.
        assert_eq!(
            deltas.iter().fold(stripped, |row, delta| row.with_labels(&delta.detached_labels())),
            whole
        );
    }
}

#[test]
fn any_number_of_detached_fields_are_one_run_when_stripped() {
    let adds = Vec::from_iter((0..1000).map(|number| add(&number.to_string())));
    let row = write(&Row::default(), actor(1).detached(), &adds);
    assert_eq!((row.run_count(), row.stripped().run_count()), (1000, 1));
}

#[test]
fn a_set_of_one_twin_ends_the_other_whichever_of_them_is_detached() {
    for (seen_by, unseen_by) in [(actor(1), actor(2).detached()), (actor(1).detached(), actor(2))] {
        let [seen, unseen] = [seen_by, unseen_by].map(|actor| write(&Row::default(), actor, &[add("mug")]));
        let spans = [&seen, &unseen].map(|twin| Vec::<Span>::from_iter(twin.live_spans()));
        let assigned = write(&seen, actor(3), &[set("mug", 5)]);
        let deltas = [Row::aliasing(&[&spans[0], &spans[1]]), seen, unseen, assigned];

        let stripped = deltas.iter().fold(Row::default(), |row, delta| row.merge(&delta.stripped()));
        let row = deltas.iter().fold(stripped, |row, delta| row.with_labels(&delta.detached_labels()));
        assert!(!row.lacks_labels());
        assert_eq!(Vec::from_iter(row.items()), [(&b"mug"[..], 5)]);
        assert_eq!(Row::decode(&row.encode()), Ok(row.clone()));
        assert_eq!(row.merge(&write(&row, actor(3), &[remove("mug")])), Row::killing(row.spans()));
    }
}

#[test]
fn a_narrowed_context_makes_the_same_delta_and_the_same_updated_context() {
    let row = Row::merge_all(&mut history());
    let whole = Context::of(&row);
    for changes in [
        vec![add("mug")],
        vec![set("pen", 1), remove("a name so long that a context has only its hash"), set("new", 1)],
        vec![remove("")],
        vec![Change::Clear],
        vec![Change::Clear, set("pen", 1), add("mug")],
    ] {
        let plan = Plan::of(changes.clone());
        let (narrow, allocation) = (whole.narrowed_to(&plan), allocate(&row, actor(9), &plan));
        let delta = plan.delta(Some(&whole), &allocation);
        assert_eq!(plan.delta(Some(&narrow), &allocation), delta, "{changes:?}");
        assert_eq!(whole.merge(&narrow.updated(&delta)), whole.updated(&delta), "{changes:?}");
    }
}
