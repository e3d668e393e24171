//! Clients that are written as `async` functions, for stories of many steps. They run on the simulated clock.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cartwheel_protocol::{Reply, Request};

use super::{Action, World};
use crate::Host;

type Slot<T> = Rc<Cell<Option<T>>>;

#[derive(Default)]
pub(super) struct Tasks {
    running: Vec<Pin<Box<dyn Future<Output = ()>>>>,
    pub link: Link,
    /// By ticket.
    calls: BTreeMap<u64, Slot<Option<Reply>>>,
    may_go_on: bool,
}

impl Tasks {
    pub fn spawn(&mut self, task: impl Future<Output = ()> + 'static) {
        self.running.push(Box::pin(task));
        self.may_go_on = true;
    }

    pub fn are_done(&self) -> bool {
        self.running.is_empty()
    }

    fn fill<T>(&mut self, slot: &Slot<T>, value: T) {
        slot.set(Some(value));
        self.may_go_on = true;
    }

    fn answer(&mut self, ticket: u64, reply: Option<Reply>) {
        if let Some(slot) = self.calls.remove(&ticket) {
            self.fill(&slot, reply);
        }
    }
}

/// A task's way to the world.
#[derive(Clone, Default)]
pub(super) struct Link(Rc<RefCell<Vec<Action>>>);

impl Link {
    fn errand<T: 'static, W: FnOnce(&mut World, Slot<T>) + 'static>(
        &self,
        work: W,
    ) -> impl Future<Output = T> + use<T, W> {
        let slot = Slot::default();
        let theirs = slot.clone();
        (self.0.borrow_mut()).push(Box::new(|world| work(world, theirs)));
        poll_fn(move |_| slot.take().map_or(Poll::Pending, Poll::Ready))
    }

    pub async fn with<T: 'static>(&self, work: impl FnOnce(&mut World) -> T + 'static) -> T {
        let errand = self.errand(|world, slot| {
            let result = work(world);
            world.tasks.fill(&slot, result);
        });
        errand.await
    }

    pub async fn sleep(&self, time: Duration) {
        let errand =
            move |world: &mut World, slot| world.after(time, move |it| it.tasks.fill(&slot, ()));
        self.errand(errand).await;
    }

    /// Begins another task at once, and gives what waits for it.
    pub fn spawn<F: Future + 'static>(&self, task: F) -> impl Future<Output = F::Output> + use<F> {
        let link = self.clone();
        self.errand(|world, slot| {
            world.tasks.spawn(async move {
                let result = task.await;
                link.with(move |world| world.tasks.fill(&slot, result))
                    .await;
            });
        })
    }

    /// A request that the history has no operation for. None if it is not answered in time.
    pub async fn call(&self, host: Host, request: Request, patience: Duration) -> Option<Reply> {
        let errand = self.errand(move |world, slot| {
            if let Request::Write(write) = &request {
                world.ambush(host, &write.key);
            }
            let ticket = world.cluster.submit_unrecorded(host, request);
            world.tasks.calls.insert(ticket, slot);
            world.after(patience, move |world| world.tasks.answer(ticket, None));
        });
        errand.await
    }
}

impl World {
    /// Until every task waits for an answer or a time.
    pub(super) fn run_tasks(&mut self) {
        loop {
            while let Some((ticket, reply)) = self.cluster.take_unrecorded() {
                self.tasks.answer(ticket, Some(reply));
            }
            if !std::mem::take(&mut self.tasks.may_go_on) {
                return;
            }
            let context = &mut Context::from_waker(Waker::noop());
            (self.tasks.running).retain_mut(|task| task.as_mut().poll(context).is_pending());
            for errand in self.tasks.link.0.take() {
                errand(self);
            }
        }
    }
}
