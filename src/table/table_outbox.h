#pragma once

#include <functional>
#include <string>

#include "table/voter_table.h"

namespace twinwarp {

// Returns the rows that a TableOutbox has stored and not delivered.
RowMap read_outbox_rows(Storage& storage);

// Makes the disk's next TableOutbox deliver `row`.
void write_outbox_row(const pb::TableRow& row, WriteBatch& batch);

// Keeps rows on this node's disk until a quorum of the voters has them, however
// long that takes and however often the node restarts.
class TableOutbox {
 public:
  // Resumes the delivery of the rows that `storage` has.
  TableOutbox(TwinService& twin, VoterTable& table, Storage& storage);

  // `on_durable` may run within the call.
  void add_row(const pb::TableRow& row, std::function<void()> on_durable = {});
  bool has_row(const std::string& key) const { return rows_.contains(key); }

 private:
  // False while a release without the table may yet open the disk again. The
  // rows are then only in memory.
  bool is_disk_writable() const;
  void send_rows();

  TwinService& twin_;
  VoterTable& table_;
  Storage& storage_;
  // send_rows is in progress unless this is empty.
  RowMap rows_;
};

}  // namespace twinwarp
