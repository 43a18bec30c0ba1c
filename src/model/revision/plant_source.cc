#include "model/revision/plant_source.h"

#include <simdjson.h>

#include "base/compression.h"
#include "base/status.h"
#include "model/version2/spares.h"
#include "plant/file/plant_file.h"

namespace twinwarp {

absl::StatusOr<pb::RevisedPlant> decode_revised_plant(
    const std::string& bytes) {
  pb::RevisedPlant plant;
  if (plant.ParseFromString(bytes)) return plant;
  return absl::DataLossError(
      "a plant revision is not a valid Protobuf message");
}

std::string minify_json(std::string_view text) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  std::string minified(text.size() + simdjson::SIMDJSON_PADDING, '\0');
  std::size_t size = 0;
  TWINWARP_CHECK(simdjson::minify(text.data(), text.size(), minified.data(),
                                  size) == simdjson::SUCCESS);
  minified.resize(size);
  return minified;
}

absl::StatusOr<std::string> read_delta_base(const ModelSource& source) {
  TWINWARP_ASSIGN_OR_RETURN(std::string base,
                            decompress_bytes(source.definition));
  base = minify_json(base);
  for (const std::string& delta : source.deltas) {
    TWINWARP_ASSIGN_OR_RETURN(base, decompress_delta(base, delta));
  }
  return base;
}

absl::StatusOr<pb::RevisedPlant> read_revised_plant(const ModelSource& source) {
  pb::RevisedPlant plant;
  if (source.deltas.empty()) {
    TWINWARP_ASSIGN_OR_RETURN(*plant.mutable_file(),
                              decompress_bytes(source.definition));
    return plant;
  }
  TWINWARP_ASSIGN_OR_RETURN(const std::string bytes, read_delta_base(source));
  return decode_revised_plant(bytes);
}

absl::StatusOr<std::shared_ptr<plant::PlantDefinition>> load_definition(
    const ModelSource& source) {
  TWINWARP_ASSIGN_OR_RETURN(const pb::RevisedPlant plant,
                            read_revised_plant(source));
  if (plant.has_numbering()) {
    return plant::parse_revision(plant.file(), &plant.numbering());
  }
  TWINWARP_ASSIGN_OR_RETURN(auto definition,
                            plant::parse_revision(plant.file(), nullptr));
  if (source.first_model_version <= 2) version2::append_spares(*definition);
  return definition;
}

}  // namespace twinwarp
