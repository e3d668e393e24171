//! Making a script look at the clock.
//!
//! Luau can be interrupted only where code loops, calls or returns. Between two of those a script can have thousands of
//! operators, each on a string of megabytes. A hook at every instruction would slow all scripts several times. So at each tick a thread
//! arms the interrupt, and sets a hook that fires it at the next instruction and then removes itself.

use std::marker::PhantomData;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use std::{ptr, thread};

use mlua::{Lua, VmState, ffi};

use super::limits::Timer;

const TICK: Duration = Duration::from_millis(25);

type Arm = Arc<dyn Fn() + Send + Sync>;

/// How to arm each script that is running. `None` while there is no thread to do it.
static RUNNING: Mutex<Option<Vec<Arm>>> = Mutex::new(None);

/// An interpreter is held to its timer until this is dropped.
pub struct Watch<'a>(Arm, PhantomData<&'a Lua>);

impl<'a> Watch<'a> {
    #[allow(unsafe_code)]
    pub fn begin(lua: &'a Lua, timer: Timer) -> mlua::Result<Self> {
        let again = Arc::new(OnceLock::<std::sync::Weak<dyn Fn() + Send + Sync>>::new());
        let arm_again = again.clone();
        let interrupt = lua.set_interrupt_oneshot(move |_| {
            // A script that catches the error meets it again at once.
            let insist =
                |_: &_| (arm_again.get().and_then(|it| it.upgrade())).map_or((), |arm| arm());
            timer
                .check()
                .inspect_err(insist)
                .map(|()| VmState::Continue)
        });
        let mut hook = None;
        // SAFETY: the state is `lua`'s own, and its stack is left alone. The hook is used only while this borrows `lua`.
        unsafe {
            lua.exec_raw::<()>((), |state| {
                ffi::lua_singlestep(state, 1);
                hook = Some(hook_of(state));
            })?
        };
        let arm: Arm = Arc::new(move || {
            interrupt.arm();
            hook.inspect(|it| it.store(step as *mut (), SeqCst));
        });
        _ = again.set(Arc::downgrade(&arm));
        let mut running = RUNNING.lock().unwrap();
        if running.is_none() {
            thread::Builder::new()
                .name("script-clock".into())
                .spawn(tick)?;
        }
        running.get_or_insert_default().push(arm.clone());
        Ok(Self(arm, PhantomData))
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        if let Some(running) = &mut *RUNNING.lock().unwrap() {
            running.retain(|it| !Arc::ptr_eq(it, &self.0));
        }
    }
}

/// Ends when no script is running.
fn tick() {
    loop {
        thread::sleep(TICK);
        let mut running = RUNNING.lock().unwrap();
        if running.take_if(|it| it.is_empty()).is_some() {
            return;
        }
        running.iter().flatten().for_each(|arm| arm());
    }
}

/// The state must outlive every use of the result.
#[allow(unsafe_code)]
unsafe fn hook_of(state: *mut ffi::lua_State) -> &'static AtomicPtr<()> {
    // SAFETY: the field is a pointer that may be null. Luau only reads it, and only its own thread clears it.
    unsafe { AtomicPtr::from_ptr((&raw mut (*ffi::lua_callbacks(state)).debugstep).cast()) }
}

#[allow(unsafe_code)]
unsafe extern "C-unwind" fn step(state: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
    // SAFETY: Luau passes the running state, with its stack saved as for an interrupt. -1 says that this is no collection.
    unsafe {
        hook_of(state).store(ptr::null_mut(), SeqCst);
        if let Some(interrupt) = (&raw const (*ffi::lua_callbacks(state)).interrupt).read_volatile()
        {
            interrupt(state, -1);
        }
    }
}
