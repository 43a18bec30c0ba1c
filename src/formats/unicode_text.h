#pragma once

#include <string>
#include <string_view>

// Both functions return invalid UTF-8 unchanged.
namespace twinwarp {

// Returns `text` in the normalization form NFC.
std::string compose_unicode(std::string_view text);

// Returns `text` in the normalization form NFKC, with its case folded.
std::string fold_unicode(std::string_view text);

}  // namespace twinwarp
