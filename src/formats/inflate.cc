#include "formats/inflate.h"

#include <fmt/format.h>
#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "absl/cleanup/cleanup.h"

namespace twinwarp {

absl::StatusOr<std::string> inflate_bytes(std::string_view input,
                                          std::size_t max_bytes) {
  constexpr std::size_t kChunkBytes = 16 << 10;
  // Adding 32 selects gzip or zlib by the header.
  constexpr int kWindowBits = 32 + MAX_WBITS;
  z_stream stream{.next_in = static_cast<const Bytef*>(
                      static_cast<const void*>(input.data())),
                  .avail_in = static_cast<uInt>(input.size())};
  if (inflateInit2(&stream, kWindowBits) != Z_OK) {
    return absl::UnavailableError("cannot allocate the gzip decoder");
  }
  const absl::Cleanup end_stream = [&] { inflateEnd(&stream); };
  std::string output;
  std::vector<Bytef> chunk(kChunkBytes);
  for (int result = Z_OK; result != Z_STREAM_END || stream.avail_in > 0;) {
    // A gzip file may consist of several members.
    if (result == Z_STREAM_END) inflateReset(&stream);
    stream.next_out = chunk.data();
    stream.avail_out = kChunkBytes;
    result = inflate(&stream, Z_NO_FLUSH);
    if (result != Z_OK && result != Z_STREAM_END) {
      return absl::InvalidArgumentError("body is not valid gzip or zlib data");
    }
    output.append(chunk.data(), stream.next_out);
    if (output.size() > max_bytes) {
      return absl::ResourceExhaustedError(fmt::format(
          "body exceeds the limit of {} bytes after gzip", max_bytes));
    }
  }
  return output;
}

absl::StatusOr<std::string> inflate_zstd_bytes(std::string_view input,
                                               std::size_t max_bytes) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)>
      context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  // A frame need not declare its size, and further frames may follow. Streaming
  // would allocate a window whose size the sender chooses.
  std::size_t capacity = ZSTD_getFrameContentSize(input.data(), input.size());
  if (capacity >= ZSTD_CONTENTSIZE_ERROR)
    capacity = std::min(8 * input.size(), max_bytes);
  while (capacity <= max_bytes) {
    std::string output(capacity, '\0');
    const std::size_t size = ZSTD_decompressDCtx(
        context.get(), output.data(), capacity, input.data(), input.size());
    if (ZSTD_isError(size) == 0) {
      output.resize(size);
      return output;
    }
    if (ZSTD_getErrorCode(size) != ZSTD_error_dstSize_tooSmall) {
      return absl::InvalidArgumentError(fmt::format(
          "body is not valid zstd data: {}", ZSTD_getErrorName(size)));
    }
    if (capacity == max_bytes) break;
    capacity = std::min(4 * capacity + input.size(), max_bytes);
  }
  return absl::ResourceExhaustedError(
      fmt::format("body exceeds the limit of {} bytes after zstd", max_bytes));
}

}  // namespace twinwarp
