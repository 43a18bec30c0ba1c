#include "base/compression.h"

#include <zstd.h>

#include <limits>
#include <memory>

#include "base/check.h"
#include "base/cooperative_yield.h"

namespace twinwarp {
namespace {

using Compressor = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;

std::string create_frame(const Compressor& context, std::string_view bytes) {
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string compressed(ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), compressed.data(), compressed.size(),
                     bytes.data(), bytes.size());
  TWINWARP_CHECK(!ZSTD_isError(size));
  compressed.resize(size);
  compressed.shrink_to_fit();
  return compressed;
}

}  // namespace

std::string compress_bytes(std::string_view bytes, int level) {
  thread_local const Compressor context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  return create_frame(context, bytes);
}

std::string compress_delta(std::string_view base, std::string_view bytes) {
  const Compressor context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const ZSTD_bounds bounds = ZSTD_cParam_getBounds(ZSTD_c_windowLog);
  ZSTD_CCtx_setParameter(
      context.get(), ZSTD_c_windowLog,
      std::clamp(static_cast<int>(std::bit_width(base.size() + bytes.size())),
                 bounds.lowerBound, bounds.upperBound));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  return create_frame(context, bytes);
}

absl::StatusOr<std::string> decompress_bytes(std::string_view compressed) {
  return decompress_delta({}, compressed);
}

absl::StatusOr<std::string> decompress_delta(std::string_view base,
                                             std::string_view compressed) {
  count_work_steps(compressed.size() / 16);
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)>
      context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const auto size =
      ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > static_cast<unsigned>(std::numeric_limits<int>::max())) {
    return absl::DataLossError("data has an invalid zstd frame header");
  }
  std::string bytes(size, '\0');
  // It applies to one frame.
  if (!base.empty())
    ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  const std::size_t result =
      ZSTD_decompressDCtx(context.get(), bytes.data(), bytes.size(),
                          compressed.data(), compressed.size());
  if (ZSTD_isError(result) != 0) {
    return absl::DataLossError(std::string("data cannot be decompressed: ") +
                               ZSTD_getErrorName(result));
  }
  return bytes;
}

absl::StatusOr<std::vector<std::string_view>> split_frames(
    std::string_view frames) {
  std::vector<std::string_view> result;
  do {
    const std::size_t size =
        ZSTD_findFrameCompressedSize(frames.data(), frames.size());
    if (ZSTD_isError(size) != 0) {
      return absl::DataLossError("data has an invalid or truncated zstd frame");
    }
    result.push_back(frames.substr(0, size));
    frames.remove_prefix(size);
  } while (!frames.empty());
  return result;
}

}  // namespace twinwarp
