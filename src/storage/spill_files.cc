#include "storage/spill_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <utility>

#include "storage/file_bytes.h"
#include "storage/file_io.h"

namespace twinwarp {
namespace {

// Closing a file of this size takes under a millisecond.
constexpr std::uint64_t kSpillFileSize = 2 << 20;

}  // namespace

class SpillFiles::Range : public SpilledBytes {
 public:
  Range(const SpillFiles& owner, std::string_view bytes)
      : owner_(owner),
        file_(owner.file_),
        offset_(static_cast<off_t>(owner.file_size_)),
        size_(bytes.size()),
        checksum_(hash_bytes(bytes)) {}

  std::string read_bytes() const override {
    absl::StatusOr<std::string> bytes = try_read_bytes();
    if (!bytes.ok()) owner_.fail_read_(bytes.status());
    return *std::move(bytes);
  }

  absl::StatusOr<std::string> try_read_bytes() const override {
    std::string bytes(size_, '\0');
    if (pread(file_->get(), bytes.data(), size_, offset_) < 0 ||
        hash_bytes(bytes) != checksum_) {
      return absl::UnavailableError(
          fmt::format("a temporary file in {} is unreadable at offset={}",
                      owner_.directory_.string(), offset_));
    }
    return bytes;
  }

 private:
  const SpillFiles& owner_;
  const std::shared_ptr<const FileDescriptor> file_;
  const off_t offset_;
  const std::size_t size_;
  const std::uint64_t checksum_;
};

std::unique_ptr<SpilledBytes> SpillFiles::spill_bytes(std::string_view bytes) {
  std::shared_ptr<const FileDescriptor> file = file_.lock();
  if (!file || file_size_ >= kSpillFileSize) {
    absl::StatusOr<FileDescriptor> created =
        open_file(directory_, O_TMPFILE | O_RDWR, 0600);
    if (!created.ok()) return nullptr;
    file_ = file = std::make_shared<const FileDescriptor>(*std::move(created));
    file_size_ = 0;
  }
  if (!write_range(*file, directory_, file_size_, bytes).ok()) return nullptr;
  auto range = std::make_unique<Range>(*this, bytes);
  file_size_ += bytes.size();
  return range;
}

}  // namespace twinwarp
