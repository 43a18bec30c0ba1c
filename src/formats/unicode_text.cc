#include "formats/unicode_text.h"

#include <utf8proc.h>

#include <cstdlib>
#include <iterator>
#include <memory>

namespace twinwarp {
namespace {

std::string map_unicode(std::string_view text, int options) {
  utf8proc_uint8_t* bytes = nullptr;
  const utf8proc_ssize_t size = utf8proc_map(
      reinterpret_cast<const utf8proc_uint8_t*>(text.data()), std::ssize(text),
      &bytes, static_cast<utf8proc_option_t>(options));
  const std::unique_ptr<void, void (*)(void*)> owner(bytes, std::free);
  return size < 0 ? std::string(text) : std::string(bytes, bytes + size);
}

}  // namespace

std::string compose_unicode(std::string_view text) {
  return map_unicode(text, UTF8PROC_COMPOSE);
}

std::string fold_unicode(std::string_view text) {
  return map_unicode(text,
                     UTF8PROC_COMPOSE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD);
}

}  // namespace twinwarp
