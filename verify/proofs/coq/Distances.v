(** Dijkstra's rule: a least distance that nothing pending can beat is final before its recursion ends. *)
From Tideline Require Export Recursion.
Local Open Scope Z_scope.

Section Distances.
  Variables (derive : row -> row -> bag) (unique : bool) (seed edges : bag).
  (** A row's distance. [None] is NULL, which no minimum takes. *)
  Variable distance : row -> option Z.

  Definition beyond (mark : Z) (r : row) := forall d, distance r = Some d -> mark <= d.

  (** What DistanceCheck.java checks of the step. *)
  Definition never_lowers :=
    forall r e x d, In e edges -> In x (derive r e) -> distance x = Some d -> exists before, distance r = Some before /\ before <= d.

  (** What Watermark.java finds: whatever the seed or one more hop can bring is accounted for, or lies beyond the mark. *)
  Definition is_watermark (accounted : row -> Prop) (mark : Z) :=
    (forall r, In r seed -> accounted r \/ beyond mark r) /\
    (forall r e x, accounted r -> In e edges -> In x (derive r e) -> accounted x \/ beyond mark x).

  Let all := found derive unique (fun _ => true) seed edges.

  Lemma all_near_rows_are_accounted accounted mark :
    never_lowers -> is_watermark accounted mark -> forall depth r, In r (all depth) -> accounted r \/ beyond mark r.
  Proof.
    intros Rises [Seed Hop]; induction depth as [|depth IH]; [easy|]; intros x X.
    assert (Kept : In x (seed ++ flat_map (fun r => flat_map (derive r) edges) (filter (fun _ => true) (all depth)))).
    { unfold all in X; simpl in X; destruct unique; [now apply nodup_In in X | exact X]. }
    apply in_app_or in Kept as [|(r & [R _]%filter_In & (e & E & Derived)%in_flat_map)%in_flat_map]; [auto|].
    destruct (IH r R) as [|Far]; [eauto | right; intros d D].
    destruct (Rises r e x d E Derived D) as (before & Before%Far & Longer); lia.
  Qed.

  Variable key : row -> row.

  (** A row is accounted for if it has been given, or under USING KEY if a row of its key that is no further has. *)
  Definition matched (given : bag) (r : row) :=
    forall d, distance r = Some d -> exists g near, In g given /\ key g = key r /\ distance g = Some near /\ near <= d.

  (** The least distance given for a key, if it is at or below the mark, is the least of all that will ever be found. *)
  Theorem settled_distance_is_final given accounted mark k least :
    never_lowers -> is_watermark accounted mark -> (forall r, accounted r -> matched given r) ->
    (forall g, In g given -> key g = k -> beyond least g) -> least <= mark ->
    forall depth r, In r (all depth) -> key r = k -> beyond least r.
  Proof.
    intros Rises Mark Matched Least Settled depth r R Key d D.
    destruct (all_near_rows_are_accounted accounted mark Rises Mark depth r R) as [Known|Far].
    - destruct (Matched r Known d D) as (g & near & G & Same & Near & Less).
      specialize (Least g G (eq_trans Same Key) near Near); lia.
    - specialize (Far d D); lia.
  Qed.

  (** The engine follows only the rows that it has given. That is enough under USING KEY too, where a better row
      derives rows that are no worse, as ImprovementCheck.java checks. *)
  Theorem following_the_best_is_enough (as_good : row -> row -> Prop) given mark :
    let accounted r := exists g, In g given /\ as_good g r in
    (forall a b c, as_good a b -> as_good b c -> as_good a c) ->
    (forall a b, as_good a b -> beyond mark a -> beyond mark b) ->
    (forall g r e x, as_good g r -> In e edges -> In x (derive r e) -> exists y, In y (derive g e) /\ as_good y x) ->
    (forall r, In r seed -> accounted r \/ beyond mark r) ->
    (forall g e y, In g given -> In e edges -> In y (derive g e) -> accounted y \/ beyond mark y) ->
    is_watermark accounted mark.
  Proof.
    intros accounted Transitive Worse Improves Seed Hop; split; [exact Seed|].
    intros r e x (g & G & Good) E X; destruct (Improves g r e x Good E X) as (y & Y & Better).
    destruct (Hop g e y G E Y) as [(h & H & Best)|Far]; [left; exists h | right]; eauto.
  Qed.
End Distances.

(** Adding a weight that is never negative lowers no distance. *)
Theorem weights_never_lower (before weight : option Z) d :
  (forall w, weight = Some w -> 0 <= w) ->
  match before, weight with Some b, Some w => Some (b + w) | _, _ => None end = Some d ->
  exists b, before = Some b /\ b <= d.
Proof. intros Sign; destruct before as [b|], weight as [w|]; try easy; intros [= <-]; exists b; specialize (Sign w eq_refl); split; [easy | lia]. Qed.
