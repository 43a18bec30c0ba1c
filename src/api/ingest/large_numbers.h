#pragma once

#include <string>
#include <string_view>

namespace twinwarp {

inline constexpr std::string_view kInexactNumberField = "inexact_number";

// Returns the size of the string literal at the start of `text`.
std::size_t find_literal_size(std::string_view text);

// Rewrites the numbers of the JSON `text` that simdjson rejects. An integer
// beyond 64 bits becomes a double if it is that double's exact value, or its
// shortest digits followed by zeros, as JavaScript writes it. Any other becomes
// an object with its text in kInexactNumberField.
std::string replace_large_numbers(std::string_view text);

}  // namespace twinwarp
