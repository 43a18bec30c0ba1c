#include "plant/state/part_id.h"

#include <fmt/format.h>

#include <charconv>

namespace twinwarp::plant {
namespace {

// Each word holds ten characters as digits from 1, the first one lowest.
constexpr std::string_view kAlphabet =
    "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz-_.:/";
constexpr std::uint64_t kRadix = kAlphabet.size() + 1;
constexpr std::size_t kWordLength = 10;

std::uint64_t pack_word(std::string_view text) {
  std::uint64_t word = 0;
  for (auto character = text.rbegin(); character != text.rend(); ++character) {
    word = word * kRadix + kAlphabet.find(*character) + 1;
  }
  return word;
}

std::optional<PartId> parse_generated_id(std::string_view text) {
  const std::size_t separator = text.find('-');
  if (!text.starts_with('P') || separator == std::string_view::npos) {
    return std::nullopt;
  }
  ObjectIndex origin = 0;
  std::uint64_t serial_number = 0;
  std::from_chars(text.data() + 1, text.data() + separator, origin);
  std::from_chars(text.data() + separator + 1, text.data() + text.size(),
                  serial_number);
  const PartId id = PartId::generate_id(origin, serial_number);
  if (id.format_text() != text) return std::nullopt;
  return id;
}

}  // namespace

std::optional<PartId> PartId::parse_text(std::string_view text) {
  if (const auto id = parse_generated_id(text)) return id;
  if (text.empty() || text.size() > 2 * kWordLength ||
      text.find_first_not_of(kAlphabet) != std::string_view::npos) {
    return std::nullopt;
  }
  const std::string_view head = text.substr(0, kWordLength);
  return PartId{pack_word(head), pack_word(text.substr(head.size()))};
}

std::string PartId::format_text() const {
  if (is_generated()) return fmt::format("P{}-{}", get_origin(), low);
  std::string text;
  for (std::uint64_t word : {high, low}) {
    for (; word != 0; word /= kRadix) text += kAlphabet.at(word % kRadix - 1);
  }
  return text;
}

}  // namespace twinwarp::plant
