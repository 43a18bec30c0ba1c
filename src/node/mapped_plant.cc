#include "node/mapped_plant.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <span>
#include <system_error>
#include <thread>

#include "base/check.h"

namespace twinwarp {
namespace {

// One huge page. The sync of a log waits for at most one such write.
constexpr std::size_t kMappedChunkBytes = 2 << 20;
constexpr std::chrono::seconds kPageReleaseInterval{30};

class MappedPlant {
 public:
  MappedPlant(std::shared_ptr<plant::PlantDefinition> definition,
              const std::filesystem::path& directory)
      : definition_(std::move(definition)),
        thread_([this, directory](const std::stop_token& stop) {
          map_arrays(directory, stop);
          release_pages_periodically(stop);
        }) {}

  ~MappedPlant() {
    thread_ = {};
    definition_->objects.clear();
    definition_->sensors.clear();
    // The allocator gets anonymous memory back.
    for (void* const chunk : chunks_)
      replace_mapping(chunk, MAP_ANONYMOUS, -1, 0);
  }

 private:
  // Atomic for concurrent readers.
  static void replace_mapping(void* chunk, int flags, int file, off_t offset) {
    TWINWARP_CHECK(mmap(chunk, kMappedChunkBytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_FIXED | flags, file,
                        offset) == chunk);
  }

  void map_arrays(const std::filesystem::path& directory,
                  const std::stop_token& stop) {
    std::vector arrays = {std::as_bytes(std::span(definition_->objects)),
                          std::as_bytes(std::span(definition_->summaries)),
                          std::as_bytes(std::span(definition_->sensors))};
    for (const auto* names :
         {&definition_->object_names, &definition_->sensor_names})
      std::ranges::copy(names->list_arrays(), std::back_inserter(arrays));
    std::error_code error;
    if (std::filesystem::space(directory, error).available < kMinFreeDiskBytes)
      return;
    const int file =
        open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
    const auto map_array = [&](std::span<const std::byte> array) {
      void* chunk = const_cast<std::byte*>(array.data());
      for (std::size_t size = array.size();
           !stop.stop_requested() &&
           std::align(kMappedChunkBytes, kMappedChunkBytes, chunk, size) !=
               nullptr;
           size -= kMappedChunkBytes) {
        if (!map_chunk(chunk, file)) return false;
        chunk = static_cast<std::byte*>(chunk) + kMappedChunkBytes;
      }
      return true;
    };
    if (file < 0 || !std::ranges::all_of(arrays, map_array)) {
      spdlog::warn("the plant stays in memory, since a file in {} failed: {}",
                   directory.string(), std::generic_category().message(errno));
    }
    if (file >= 0) close(file);
  }

  // A what-if reads all objects. They stay in the page cache, but no longer
  // count as this process's memory.
  void release_pages_periodically(const std::stop_token& stop) const {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, stop, kPageReleaseInterval,
                             [&] { return stop.stop_requested(); })) {
      for (void* const chunk : chunks_)
        madvise(chunk, kMappedChunkBytes, MADV_DONTNEED);
    }
  }

  bool map_chunk(void* chunk, int file) {
    const auto offset = static_cast<off_t>(chunks_.size() * kMappedChunkBytes);
    if (pwrite(file, chunk, kMappedChunkBytes, offset) != kMappedChunkBytes ||
        fdatasync(file) != 0)
      return false;
    replace_mapping(chunk, 0, file, offset);
    chunks_.push_back(chunk);
    // Read-ahead would load the objects of other nodes.
    madvise(chunk, kMappedChunkBytes, MADV_RANDOM);
    return true;
  }

  const std::shared_ptr<plant::PlantDefinition> definition_;
  std::vector<void*> chunks_;
  std::jthread thread_;
};

}  // namespace

std::shared_ptr<plant::PlantDefinition> map_to_file(
    std::shared_ptr<plant::PlantDefinition> definition,
    const std::filesystem::path& directory) {
  plant::PlantDefinition* const pointer = definition.get();
  return {std::make_shared<MappedPlant>(std::move(definition), directory),
          pointer};
}

}  // namespace twinwarp
