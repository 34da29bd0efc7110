(** Window functions under a seal. This is a theorem about one step over a well-typed plan: [run] has no such step. *)
From Tideline Require Export Seals.

Section Windows.
  Variable content : nat -> bag.

  (** The PARTITION BY, and all that the window functions make of one key's rows. *)
  Variable window_key : row -> row.
  Variable compute : bag -> bag.
  Hypothesis order_is_settled : forall rows rows', Permutation rows rows' -> Permutation (compute rows) (compute rows').

  Definition has_key (k r : row) : bool := row_eqb (window_key r) k.

  (** The output for those keys that are ready to leave. *)
  Definition windows (ready : row -> bool) (rows : bag) : bag :=
    flat_map (fun k => compute (filter (has_key k) rows)) (filter ready (distinct (map window_key rows))).

  Lemma windows_settled ready ready' rows rows' :
    (forall k, ready k = true -> ready' k = true /\ Permutation (filter (has_key k) rows) (filter (has_key k) rows')) ->
    within (windows ready rows) (windows ready' rows').
  Proof.
    intros Each; apply within_flat_map.
    - apply within_sets; [apply NoDup_filter, NoDup_nodup|].
      intros k; unfold distinct; rewrite !filter_In, !nodup_In, !in_map_iff.
      intros [(r & Key & R) Ready]; destruct (Each k Ready) as [Ready' Same]; split; [|easy].
      exists r; split; [easy|].
      apply (filter_In (has_key k)), (Permutation_in _ Same), filter_In; split; [easy | now apply row_eqb_eq].
    - intros k [_ Ready]%filter_In; now apply within_same, order_is_settled, Each.
  Qed.

  (** The rows of the keys whose pieces are all in are part of the answer. *)
  Theorem sealed_windows_are_right (now : moment content) input (awaits : row -> list nat) :
    well_typed content input -> (forall k, confined content input (has_key k) (awaits k)) ->
    within (windows (fun k => forallb (heard now) (awaits k)) (released (run now input)))
           (windows (fun _ => true) (answer content input)).
  Proof.
    intros Typed Confined; apply windows_settled; intros k Ready; split; [easy|].
    apply (sealed_is_complete content now input _ (awaits k)); auto; now apply forallb_forall.
  Qed.
End Windows.
