//! P2: a write is refused only when too few nodes can be reached.

use crate::script::*;

#[test]
fn slowness_excuses_lateness_and_never_a_refusal() {
    let slow_disks = names("b c d")
        .into_iter()
        .map(FaultKind::SlowDisk)
        .collect();
    let slow_links = vec![FaultKind::SlowLink {
        from: names("b c d"),
        to: names("a"),
    }];
    for faults in [slow_disks, slow_links, vec![FaultKind::Slow("a".into())]] {
        let mut s = cart();
        let hang = |s: &mut Script| {
            s.send(None, &[add("mug", 1)], Outcome::Unanswered);
            s.history.operations[0].end += s.history.setup.patience;
        };
        for fault in faults {
            assert_eq!(s.with(hang), [WronglyRefused], "two nodes are prompt");
            s.fault(fault);
        }
        assert_eq!(s.with(hang), []);
        assert_eq!(
            s.with(|s| _ = s.send(None, &[add("mug", 1)], Outcome::Refused)),
            [WronglyRefused]
        );
    }
}

#[test]
fn a_node_that_is_back_counts_as_reachable_once_news_of_it_can_have_come() {
    for (is_behind_a_slow_link, wait, found) in [
        (false, 1, &[WronglyRefused][..]),
        (true, 1, &[]),
        (true, 9, &[WronglyRefused]),
    ] {
        let mut s = cart();
        let (from, to) = (names("a"), names("b c d"));
        s.history.faults.push(Fault {
            start: 0,
            end: SECOND,
            kind: FaultKind::Cut {
                from: from.clone(),
                to: to.clone(),
            },
        });
        if is_behind_a_slow_link {
            s.fault(FaultKind::SlowLink { from, to });
        }
        s.wait(wait);
        s.send(None, &[add("mug", 1)], Outcome::Refused);
        assert_eq!(s.found(), found);
    }
}

#[test]
fn a_failed_read_excuses_a_refused_del_and_no_refused_hset() {
    for (change, found) in [
        (Clear, &[][..]),
        (remove("mug"), &[]),
        (assign("mug", "9"), &[WronglyRefused]),
    ] {
        let mut s = cart();
        let write = Write {
            w: 2,
            reads_first: true,
            changes: vec![change],
            ..Write::default()
        };
        s.push(Request::Write(write), Outcome::Refused);
        assert_eq!(s.found(), found);
    }
}

#[test]
fn a_refusal_needs_fewer_than_w_reachable_nodes() {
    let mut s = cart();
    let refuse = |s: &mut Script| _ = s.send(None, &[add("mug", 1)], Outcome::Refused);
    s.fault(FaultKind::Down("b".into()));
    s.fault(FaultKind::Cut {
        from: names("c"),
        to: names("a"),
    });
    assert_eq!(s.with(refuse), [WronglyRefused]);
    let hang = |s: &mut Script| {
        s.send(None, &[add("mug", 1)], Outcome::Unanswered);
        s.history.operations[0].end += s.history.setup.patience;
    };
    assert_eq!(s.with(hang), [WronglyRefused]);
    s.fault(FaultKind::DiskFailing("a".into()));
    assert_eq!(s.with(refuse), []);
    assert_eq!(
        s.with(|s| _ = s.send(None, &[add("mug", 1)], Outcome::Rejected)),
        [WronglyRefused]
    );
}

#[test]
fn an_add_is_refused_for_text_only_where_there_was_some() {
    let refuse = |s: &mut Script| _ = s.send(None, &[add("mug", 1)], Outcome::NotANumber);
    let mut s = cart();
    s.blind(assign("pen", "blue"));
    s.blind(assign("mug", "2"));
    assert_eq!(s.with(refuse), [WronglyRefused]);
    s.blind(assign("mug", "blue"));
    assert_eq!(s.with(refuse), []);
}

#[test]
fn several_adds_are_refused_for_text_only_where_one_of_them_meets_some() {
    let adds = [add("mug", 1), add("cup", 1)];
    let refuse = |s: &mut Script| _ = s.send(None, &adds, Outcome::NotANumber);
    let mut s = cart();
    s.blind(assign("pen", "blue"));
    assert_eq!(s.with(refuse), [WronglyRefused]);
    s.blind(assign("cup", "blue"));
    assert_eq!(s.with(refuse), []);
}

/// One of Redis's own commands, so long after all that went before.
fn stock(s: &mut Script, pause: Time, change: Change, outcome: Outcome) -> &mut Operation {
    let start = s.history.operations.last().map_or(0, |it| it.end) + pause;
    let reads_first = !matches!(change, Change::Add(..));
    s.send(None, &[change], outcome);
    let operation = s.history.operations.last_mut().unwrap();
    (operation.start, operation.end) = (start, start + 1);
    if let Request::Write(write) = &mut operation.request {
        write.reads_first = reads_first;
    }
    operation
}

const SAVED_BY_STOCK: Outcome = Outcome::Saved { degraded: true };

#[test]
fn an_add_is_not_refused_for_text_that_was_removed() {
    let refuse = |s: &mut Script| _ = stock(s, 1, add("mug", 1), Outcome::NotANumber);
    let remove = |field: &str| Change::Remove(field.into());
    for removal in [remove("mug"), Change::Clear, assign("mug", "2")] {
        let mut s = cart();
        stock(&mut s, 1, assign("mug", "blue"), SAVED_BY_STOCK);
        stock(&mut s, 2 * SECOND, remove("pen"), SAVED_BY_STOCK);
        stock(&mut s, 1, removal.clone(), Outcome::Unanswered);
        assert_eq!(s.with(refuse), []);
        stock(&mut s, 1, removal, SAVED_BY_STOCK);
        assert_eq!(s.with(refuse), [WronglyRefused]);
        stock(&mut s, 1, assign("mug", "red"), Outcome::Unanswered);
        assert_eq!(s.with(refuse), []);
    }
}

#[test]
fn an_add_gets_nil_only_beside_text_or_in_a_fault() {
    let nil_after =
        |pause| move |s: &mut Script| stock(s, pause, add("mug", 1), SAVED_BY_STOCK).got_nil = true;
    let mut s = cart();
    assert_eq!(s.with(nil_after(1)), [WronglyRefused]);
    s.history.faults.push(Fault {
        start: 0,
        end: SECOND,
        kind: FaultKind::Down("b".into()),
    });
    assert_eq!(s.with(nil_after(1)), []);
    assert_eq!(s.with(nil_after(2 * SECOND)), []);
    assert_eq!(s.with(nil_after(20 * SECOND)), [WronglyRefused]);
    stock(&mut s, 1, assign("mug", "blue"), SAVED_BY_STOCK);
    assert_eq!(s.with(nil_after(20 * SECOND)), []);
}

#[test]
fn a_nil_is_also_excused_while_its_own_line_is_being_removed() {
    for (item, takes, is_excused) in [("mug", 9, true), ("pen", 9, false), ("mug", 1, false)] {
        let mut s = cart();
        stock(&mut s, 1, Change::Remove(item.into()), SAVED_BY_STOCK);
        stock(&mut s, 1, add("mug", 1), SAVED_BY_STOCK).got_nil = true;
        let removal = s.history.operations.iter_mut().nth_back(1).unwrap();
        removal.end = removal.start + takes;
        assert_eq!(s.found().is_empty(), is_excused, "{item} {takes}");
    }
}
