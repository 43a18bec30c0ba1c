# An order built a second body with an existing ID

Also resent_order_duplicates_body_after_eviction.

- **Found by** the model-run test of known leftovers. Two parts had one ID after an edit had removed the last reader, or after a plan of 5,100 orders was sent again.
- **Cause.** Without readers there was no directory, so only the source's last 5,000 orders prevented a repetition.
- **Fix.** The live twin records the entry and the departure of each ID that it has not generated, also without readers (`is_presence_recorded`). An edit keeps
  those records, and the upgrade creates them. An order for such an ID counts as started. It skips no earlier order, since it tells nothing about the sequence.
- **Tests.** `OrderIdsTest`, and `RevisionTest.OneIdIsOneBodyAcrossRandomOrdersAndEdits`.
- **Cost.** Two more events for each ordered body, and up to 256 departure records in each object. Not measured.
- **Left.** A shipped ID that both the source and its home object have evicted is built again. The upgrade does not register a body that is in transit in a transfer.
  A forecast records no entries, so there only the last 5,000 orders guard the bodies that it has started itself.
- **Fixed since.** The upgrade registers the bodies in transit; see [ordered_body_in_transit_at_upgrade](ordered_body_in_transit_at_upgrade.md).
