-- Redis's `bit` and `struct`, made of what Luau has.

local bit = {}
for name, unsigned in {
  tobit = bit32.bor, bnot = bit32.bnot, band = bit32.band, bor = bit32.bor, bxor = bit32.bxor, bswap = bit32.byteswap,
} do
  bit[name] = function(...) return (unsigned(...) + 2^31) % 2^32 - 2^31 end
end
for name, shift in {
  lshift = bit32.lshift, rshift = bit32.rshift, arshift = bit32.arshift, rol = bit32.lrotate, ror = bit32.rrotate,
} do
  bit[name] = function(number, by) return bit.tobit(shift(number, by % 32)) end
end

function bit.tohex(number, digits)
  digits = digits or 8
  local all = string.format(if digits < 0 then "%08X" else "%08x", bit32.bor(number))
  return all:sub(9 - math.min(8, math.abs(digits)))
end

-- Goes through a format. Gives each option that takes room as `string.pack` spells it, after the byte order in force.
local function options(format)
  local following, order = string.gmatch(format, "%S%d*"), "="
  return function()
    for option in following do
      if option == "<" or option == ">" then
        order = option
      elseif option:match("^[bBhHlLTiIcsfdx]") then
        return order, if option == "s" then "z" elseif option == "T" then "L" else option
      else
        error("invalid format option '" .. option .. "'", 3)
      end
    end
    return nil
  end
end

local struct = {}

function struct.pack(format, ...)
  local values, used, parts = { ... }, 0, {}
  for order, option in options(format) do
    if option ~= "x" then used += 1 end
    local value = values[used]
    table.insert(parts, string.pack(order .. (if option == "c0" then "c" .. string.len(value) else option), value))
  end
  return table.concat(parts)
end

function struct.unpack(format, bytes, place)
  local values = {}
  place = place or 1
  for order, option in options(format) do
    -- Its length is the value before it.
    if option == "c0" then option = string.format("c%d", table.remove(values)) end
    local found = { string.unpack(order .. option, bytes, place) }
    place = table.remove(found)
    values[#values + 1] = found[1]
  end
  table.insert(values, place)
  return unpack(values)
end

function struct.size(format)
  local size = 0
  for _, option in options(format) do size += string.packsize(option) end
  return size
end
