//! Luau looks at the clock only when code loops, calls or returns. Between two of those a script can have thousands of
//! operators, each on a string of megabytes. This makes it look every few instructions too.

use std::cell::Cell;

use mlua::{Lua, ffi};

/// One instruction takes at most a pass over the interpreter's memory.
const STEPS_PER_LOOK: u8 = 8;

thread_local! {
    static STEPS: Cell<u8> = const { Cell::new(0) };
}

#[allow(unsafe_code)]
pub fn interrupt_between_instructions(lua: &Lua) -> mlua::Result<()> {
    unsafe extern "C-unwind" fn step(state: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
        // SAFETY: Luau passes the running state, with its stack saved as for an interrupt. -1 says that this is no collection.
        unsafe {
            if STEPS.replace((STEPS.get() + 1) % STEPS_PER_LOOK) == 0
                && let Some(interrupt) = (*ffi::lua_callbacks(state)).interrupt
            {
                interrupt(state, -1);
            }
        }
    }
    // SAFETY: the state is `lua`'s own, and its stack is left alone.
    unsafe {
        lua.exec_raw((), |state| {
            (*ffi::lua_callbacks(state)).debugstep = Some(step);
            ffi::lua_singlestep(state, 1);
        })
    }
}
