#include "formats/line_protocol/known_lines.h"

#include <algorithm>
#include <mutex>

namespace twinwarp {
namespace {

// About 100,000 series.
constexpr std::size_t kMaxKnownLineBytes = 32 << 20;
constexpr std::size_t kMaxSplitLineBytes = 4096;
constexpr std::size_t kOmittedLinesPerKnownLine = 16;

// Removes and returns the prefix of `text` before `last`, or before a character
// with a meaning in line protocol.
std::string_view consume_plain_text(std::string_view& text, char last) {
  const auto end = std::ranges::find_if(text, [last](char character) {
    return character == last || character == ',' || character == ' ' ||
           character == '"' || character == '\\' || character == '\r';
  });
  const std::string_view prefix(text.begin(), end);
  text.remove_prefix(prefix.size());
  return prefix;
}

bool consume_character(std::string_view& text, char character) {
  if (!text.starts_with(character)) return false;
  text.remove_prefix(1);
  return true;
}

}  // namespace

bool SplitLine::split_line(std::string_view text, std::string_view key_prefix) {
  std::string_view line = text.substr(0, text.find('\n'));
  if (line.size() > kMaxSplitLineBytes) return false;
  size = std::min(line.size() + 1, text.size());
  if (line.ends_with('\r')) line.remove_suffix(1);
  std::size_t series_size = 0;
  do {
    series_size = line.find(' ', series_size + 1);
    if (series_size == std::string_view::npos) return false;
  } while (line[series_size - 1] == '\\');
  key.assign(key_prefix).append(line.substr(0, series_size + 1));
  line.remove_prefix(series_size + 1);
  fields.clear();
  do {
    key += consume_plain_text(line, '=');
    if (!consume_character(line, '=')) return false;
    Field& field = fields.emplace_back();
    field.is_string = consume_character(line, '"');
    key += field.is_string ? '"' : '=';
    if (!field.is_string) {
      field.text = consume_plain_text(line, ',');
      continue;
    }
    field.text = line.substr(0, line.find('"'));
    line.remove_prefix(field.text.size());
    if (!consume_character(line, '"') ||
        field.text.find('\\') != std::string_view::npos) {
      return false;
    }
  } while (consume_character(line, ','));
  if (!line.empty() && !consume_character(line, ' ')) return false;
  timestamp = line;
  return true;
}

const KnownFields* KnownLines::find_fields(const std::string& key) const {
  const std::shared_lock lock(mutex_);
  const auto line = lines_.find(key);
  return line == lines_.end() ? nullptr : &line->second;
}

void KnownLines::add_lines(Lines lines) {
  constexpr std::size_t kAllocationBytes = 16;
  // Other requests wait for at most one insertion.
  for (auto& [key, fields] : lines) {
    std::size_t size = sizeof(lines[0]) + key.size() + 3 * kAllocationBytes;
    for (const KnownField& field : fields)
      size += sizeof(field) + field.text.size() + kAllocationBytes;
    const std::scoped_lock lock(mutex_);
    if (byte_count_ + size > kMaxKnownLineBytes) {
      ++omitted_count_;
    } else if (lines_.try_emplace(std::move(key), std::move(fields)).second) {
      byte_count_ += size;
    }
  }
}

bool KnownLines::is_outdated() const {
  const std::shared_lock lock(mutex_);
  return omitted_count_ > kOmittedLinesPerKnownLine * lines_.size();
}

}  // namespace twinwarp
