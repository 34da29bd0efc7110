(** Windows and sorts. Each row is given values that depend on some of the others, and may leave once it has seen them all. *)
From Tideline Require Export Frontiers Rules.

Record window := {
  is_sort : bool;
  (** Whether the second row can make a difference to the first: it is in the same partition, and within reach of a frame. *)
  sees : row -> row -> bool;
  (** What follows the nth copy of a row, given the rows that it sees. A sort with a limit may give nothing. *)
  values : row -> nat -> bag -> bag;
  orderless : forall x n a b, Permutation a b -> values x n a = values x n b;
}.

Section Window.
  Variable w : window.

  Definition window_step : step := if is_sort w then SORT else WINDOW.

  Definition extended (rows : bag) (x : row) : bag :=
    flat_map (fun n => map (app x) (values w x n (filter (sees w x) rows))) (seq 0 (copies x rows)).

  Definition windows (ready : row -> bool) (rows : bag) : bag := flat_map (extended rows) (filter ready (distinct rows)).

  Lemma extended_begins starts rows x y : In x starts -> In y (extended rows x) -> begins starts y.
  Proof. intros X (n & _ & (rest & <- & _)%in_map_iff)%in_flat_map; now exists x, rest. Qed.

  Theorem window_transfer_covers ready ready' f rows rows' :
    covers f rows rows' -> has_partners (sees w) ready ready' rows rows' ->
    adds (begins (waiting ready rows (coming f))) (windows ready rows) (windows ready' rows').
  Proof.
    intros Input%covers_adds Complete.
    eapply adds_flat_map; [apply (adds_filter _ _ _ _ _ (adds_distinct _ _ _ Input)), Complete | |].
    - intros x [_ [_ Same]%Complete]%filter_In.
      assert (Values : extended rows x = flat_map (fun n => map (app x) (values w x n (filter (sees w x) rows'))) (seq 0 (copies x rows)))
        by (apply flat_map_ext; intros n; now rewrite (orderless w x n _ _ Same)).
      rewrite Values; destruct (in_dec row_eq_dec x (coming f)) as [New|Old].
      + apply within_adds; [apply within_flat_map; auto with bags | intros y; apply extended_begins, in_waiting; now left].
        apply within_sets; [apply seq_NoDup|]; intros n; rewrite !in_seq.
        generalize (within_copies x _ _ (adds_within _ _ _ Input)); lia.
      + rewrite (adds_copies _ _ _ x Input Old); now apply adds_nothing.
    - intros x y [_ Waits]; apply extended_begins, in_waiting; unfold distinct in Waits; now rewrite nodup_In in Waits.
  Qed.

  Lemma windows_same rows rows' : Permutation rows rows' -> Permutation (windows always rows) (windows always rows').
  Proof.
    intros Same; apply within_antisym; eapply adds_within, (window_transfer_covers _ _ []); auto using covers_same with bags;
      intros x _; auto using same_filter with bags.
  Qed.
End Window.

(** A sort gives each row its place, so the theorems about bags of rows also say that each early row is in its right place. *)
Definition sorting (precedes : row -> row -> bool) (limit : nat) : window.
Proof.
  refine {| is_sort := true; sees := turned precedes;
            values := fun _ n before => let place := length before + n in if place <? limit then [[Some (Z.of_nat place)]] else [] |}.
  now intros x n a b ->%Permutation_length.
Defined.

(** Nor does a row leave a sort by its frontier before those that precede it. *)
Theorem sorted_rows_leave_in_order (precedes : row -> row -> bool) f x y :
  (forall a b c, precedes a b = true -> precedes b c = true -> precedes a c = true) ->
  precedes y x = true -> none_to_come f (turned precedes x) = true -> none_to_come f (turned precedes y) = true.
Proof.
  unfold none_to_come, turned; rewrite !forallb_forall; intros Transitive Before Free r R%Free.
  destruct (precedes r y) eqn:First; [now rewrite (Transitive _ _ _ First Before) in R | easy].
Qed.
