-- Gives all the names that a script can see.

local function is_error(reply)
  return type(reply) == "table" and type(rawget(reply, "err")) == "string"
end

local redis = {
  pcall = host.call,
  call = function(...)
    local reply = host.call(...)
    if is_error(reply) then error(reply) end
    return reply
  end,
  error_reply = function(text)
    if type(text) ~= "string" then return { err = "ERR wrong number or type of arguments" } end
    -- The first of several words is the error's code.
    text = text:gsub("^%-", "")
    return { err = if text:find(" ") then text else "ERR " .. text }
  end,
  status_reply = function(text) return { ok = text } end,
  sha1hex = host.sha1hex,
  replicate_commands = function() return true end,
  log = function() end,
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
}

-- As on Redis, a command's error is caught as text.
local function caught(is_ok, first, ...)
  if not is_ok and is_error(first) then return false, first.err end
  return is_ok, first, ...
end

local names = {
  KEYS = host.keys, ARGV = host.args, redis = redis,
  cjson = { encode = host.encode, decode = host.decode, null = host.null },
  cmsgpack = { pack = host.pack, unpack = host.unpack },
  bit = bit, math = math, string = string, struct = struct, table = table,
  assert = assert, error = error, getmetatable = getmetatable, ipairs = ipairs, next = next, pairs = pairs,
  rawequal = rawequal, rawget = rawget, rawset = rawset, select = select, setmetatable = setmetatable,
  tonumber = tonumber, tostring = tostring, type = type, unpack = unpack,
  pcall = function(...) return caught(pcall(...)) end,
}
return table.freeze(setmetatable(names, {
  __index = function(_, name) error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2) end,
}))
