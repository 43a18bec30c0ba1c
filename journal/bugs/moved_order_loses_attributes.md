# An order lost its attributes when it moved to another source

Script: `moved_order_loses_attributes`. Found by the model-run test of the plant model's fixes.

- **Symptom.** An update that named only another `source` built a body with a variant and color from the mix.
- **Cause.** The former source erased the order without a reply.
- **Fix.** It replies with `kOrderReleased` and the attributes. The new source takes those that the update omitted.
- **Test.** `OrdersTest.MovedOrderKeepsTheAttributesThatItsUpdateOmits`.
- **Cost.** Up to two more events for each moved order.
