# An undeleted database had `stored_bytes` 0

- **Found by** the controller tester, a model.
- **Cause:** an undelete inherits every layer from the former id, and usage left out all inherited layers.
- **Fix:** `Manifest::is_own_layer`, for the owner and the controller. An inherited layer counts unless the database is a branch, the layer ends at or below the
  branch point, and the last former id has not written it.
- **Failed:** the first fix took the database that holds the shared layers of a restored family for a former id, and charged each branch for them. A tester of the
  fixes, a model, found that. The generation in their names tells them apart.
- **Second fix:** the manifest named only the last former id, so a second undelete dropped a branch's images at its branch point. `earlier_ids` now has the other ids
  that wrote such layers, and the id of a restored branch, whose own layers have the generation of the shared ones.
- **Remains:** that field needs format level 3.
- **Cost:** version 4 of the manifest, which only such a branch uses.
- **Tests:** `an_undeleted_database_is_charged_for_the_layers_of_its_former_ids`, `an_undeleted_branch_is_charged_for_its_own_images_and_not_for_those_of_its_parent`.
