-- Luau looks at the clock when Lua code loops, calls or returns. These functions could loop for minutes without that.
-- They are replaced in place, since `string` also has the methods of every string.
local host = ...

-- Redis has none of these.
string.split, table.find, table.move = nil, nil, nil

for _, name in { "foreach", "foreachi" } do
  local each = table[name]
  table[name] = function(items, visit) return each(items, function(...) return visit(...) end) end
end

-- These make a number of each argument, and thousands of arguments can be one string of a million digits.
for library, names in { [math] = { "max", "min" }, [bit32] = { "band", "bor", "bxor" }, [string] = { "char", "format", "pack" } } do
  for _, name in names do
    local convert = library[name]
    library[name] = function(...)
      if select("#", ...) > 8 then
        local bytes = 0
        for _, argument in { ... } do
          if type(argument) == "string" then bytes += #argument end
        end
        if bytes > 2^24 then error("these arguments are too long", 2) end
      end
      return convert(...)
    end
  end
end

local sort = table.sort
function table.sort(items, is_less)
  sort(items, function(a, b) return if is_less then is_less(a, b) else a < b end)
end

-- A repeated set is searched for each character, and that is not interrupted.
for _, name in { "find", "match", "gmatch", "gsub" } do
  local search = string[name]
  string[name] = function(text, pattern, ...)
    if string.len(text) * string.len(pattern) > 2^28 and host.find(pattern, "[", 0) then
      error("this pattern is too long for so long a string", 2)
    end
    return search(text, pattern, ...)
  end
end

local find = string.find
function string.find(text, pattern, from, is_plain)
  if not is_plain and find(pattern, "[%^$*+?.([%%-]") then return find(text, pattern, from) end
  from = math.modf(from or 1)
  local before = host.find(text, pattern, math.max(0, if from < 0 then string.len(text) + from else from - 1))
  if before then return before + 1, before + string.len(pattern) end
  return nil
end
